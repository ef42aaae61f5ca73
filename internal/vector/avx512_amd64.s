//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// FOLD combines the eight lanes of z, and leaves the result in all of them.
#define FOLD(op, z) \
	VSHUFF64X2 $0x4e, z, z, Z15 \
	op         Z15, z, z        \
	VSHUFF64X2 $0xb1, z, z, Z15 \
	op         Z15, z, z        \
	VPERMILPD  $0x55, z, Z15    \
	op         Z15, z, z

// TAIL sets BX to the index of the last vector of CX > 0 lanes, and K1 to the lanes that it has.
#define TAIL \
	LEAQ  -1(CX), BX  \
	ANDQ  $-8, BX     \
	SUBQ  BX, CX      \
	MOVL  $0xff, DX   \
	BZHIL CX, DX, DX  \
	KMOVB DX, K1

// FIELDS loads the next eight fields into Z0.
#define FIELDS \
	VPERMB  (SI), Z2, Z0 \
	VPSRLVQ Z4, Z0, Z0   \
	VPANDQ  Z6, Z0, Z0   \
	ADDQ    DX, SI

// EMIT stores z, moves the line in Z7 along, and counts down.
#define EMIT(z) \
	VMOVDQU64 z, (DI)    \
	VPADDQ    Z9, Z7, Z7 \
	ADDQ      $64, DI    \
	SUBQ      $8, CX

TEXT ·unpack512(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         src+16(FP), SI
	MOVQ         p+24(FP), AX
	MOVQ         l+32(FP), BX
	MOVQ         Packing_Width(AX), DX
	VPBROADCASTQ Packing_Step(AX), Z9
	VPMULLQ      ·counting(SB), Z9, Z7
	VPADDQ.BCST  Packing_Base(AX), Z7, Z7
	VPSLLQ       $3, Z9, Z9
	TESTQ        DX, DX
	JZ           line
	VMOVDQU64    layout_gather(BX), Z2
	VMOVDQU64    layout_shift(BX), Z4
	VPBROADCASTQ layout_mask(BX), Z6
	CMPQ         Packing_Unit(AX), $1
	JE           plain
	VPBROADCASTQ Packing_Unit(AX), Z10

scaled:
	FIELDS
	VPMULLQ Z10, Z0, Z0
	VPADDQ  Z7, Z0, Z0
	EMIT(Z0)
	JG      scaled
	VZEROUPPER
	RET

plain:
	FIELDS
	VPADDQ Z7, Z0, Z0
	EMIT(Z0)
	JG     plain
	VZEROUPPER
	RET

line:
	EMIT(Z7)
	JG line
	VZEROUPPER
	RET

TEXT ·decimals512(SB), NOSPLIT, $0-32
	MOVQ         v+0(FP), DI
	MOVQ         n+8(FP), CX
	VBROADCASTSD hi+16(FP), Z2
	VBROADCASTSD lo+24(FP), Z3

eight:
	VCVTQQ2PD   (DI), Z0
	VMULPD      Z3, Z0, Z1
	VFMADD231PD Z2, Z0, Z1
	VMOVUPD     Z1, (DI)
	ADDQ        $64, DI
	SUBQ        $8, CX
	JG          eight
	VZEROUPPER
	RET

TEXT ·moments512(SB), NOSPLIT, $0-48
	MOVQ         t+0(FP), SI
	MOVQ         v+8(FP), DI
	MOVQ         n+16(FP), CX
	TAIL
	VBROADCASTSD ·consts+0(SB), Z5
	VBROADCASTSD ·consts+8(SB), Z6
	VMOVDQU64.Z  (SI)(BX*8), K1, Z2
	VMULPD.Z     (DI)(BX*8), Z5, K1, Z3
	VANDPD       Z6, Z3, Z4
	XORQ         AX, AX
	JMP          more

eight:
	VPADDQ (SI)(AX*8), Z2, Z2
	VMULPD (DI)(AX*8), Z5, Z1
	VADDPD Z1, Z3, Z3
	VANDPD Z6, Z1, Z1
	VADDPD Z1, Z4, Z4
	ADDQ   $8, AX

more:
	CMPQ   AX, BX
	JL     eight
	FOLD(VPADDQ, Z2)
	FOLD(VADDPD, Z3)
	FOLD(VADDPD, Z4)
	VMOVQ  X2, sumT+24(FP)
	VMOVSD X3, sumV+32(FP)
	VMOVSD X4, sumAbs+40(FP)
	VZEROUPPER
	RET

// BETTER keeps, in each lane, the best value of those in Z0 so far, and the first index that had it.
#define BETTER(compare, op, best, index) \
	VCMPPD    compare, best, Z0, K2 \
	op        Z0, best, best        \
	VMOVDQA64 Z6, K2, index

// FIRST leaves in index the least index of the lanes that have the best value.
#define FIRST(op, best, index) \
	VMOVAPD   best, Z0          \
	FOLD(op, Z0)                \
	VCMPPD    $12, best, Z0, K2 \
	VMOVDQA64 Z8, K2, index     \
	FOLD(VPMINUQ, index)

// Lanes past the end take the first value, and so never beat it.
TEXT ·extremes512(SB), NOSPLIT, $0-32
	MOVQ         v+0(FP), DI
	MOVQ         n+8(FP), CX
	TAIL
	VBROADCASTSD (DI), Z1
	VMOVAPD      Z1, Z2
	VMOVAPD      Z1, Z3
	VPXORQ       Z4, Z4, Z4
	VPXORQ       Z5, Z5, Z5
	VMOVDQU64    ·counting(SB), Z6
	MOVQ         $8, DX
	VPBROADCASTQ DX, Z7
	VPTERNLOGQ   $0xff, Z7, Z7, Z8
	XORQ         AX, AX
	JMP          more

eight:
	VMOVUPD (DI)(AX*8), Z0
	BETTER($0x11, VMINPD, Z2, Z4)
	BETTER($0x1e, VMAXPD, Z3, Z5)
	VPADDQ  Z7, Z6, Z6
	ADDQ    $8, AX

more:
	CMPQ      AX, BX
	JL        eight
	VBLENDMPD (DI)(AX*8), Z1, K1, Z0
	BETTER($0x11, VMINPD, Z2, Z4)
	BETTER($0x1e, VMAXPD, Z3, Z5)
	FIRST(VMINPD, Z2, Z4)
	FIRST(VMAXPD, Z3, Z5)
	VMOVQ     X4, low+16(FP)
	VMOVQ     X5, high+24(FP)
	VZEROUPPER
	RET

// DISTANCE turns the times in Z0 and the values in Z1 into signed distances in Z1.
#define DISTANCE \
	VPSUBQ       Z7, Z0, Z0 \
	VCVTQQ2PD    Z0, Z0     \
	VFMSUB213PD  Z3, Z5, Z1 \
	VFNMADD231PD Z4, Z0, Z1

TEXT ·find512(SB), NOSPLIT, $0-56
	MOVQ         f+0(FP), R8
	MOVQ         t+8(FP), SI
	MOVQ         v+16(FP), DI
	MOVQ         n+24(FP), CX
	MOVQ         l+32(FP), AX
	TAIL
	VPBROADCASTQ Line_T(AX), Z7
	VBROADCASTSD Line_V(AX), Z3
	VBROADCASTSD Line_Slope(AX), Z4
	VBROADCASTSD ·consts+0(SB), Z5
	VBROADCASTSD ·consts+8(SB), Z6
	VMOVDQU64.Z  (SI)(BX*8), K1, Z0
	VMOVUPD.Z    (DI)(BX*8), K1, Z1
	DISTANCE
	VANDPD.Z     Z6, Z1, K1, Z8
	VMOVUPD      Z8, Farthest_Dist(R8)(BX*8)
	VMOVAPD      Z8, Z2
	XORQ         AX, AX
	JMP          more

eight:
	VMOVDQU64 (SI)(AX*8), Z0
	VMOVUPD   (DI)(AX*8), Z1
	DISTANCE
	VANDPD    Z6, Z1, Z1
	VMAXPD    Z1, Z2, Z2
	VMOVUPD   Z1, Farthest_Dist(R8)(AX*8)
	ADDQ      $8, AX

more:
	CMPQ             AX, BX
	JL               eight
	FOLD(VMAXPD, Z2)
	VMOVSD           X2, top+48(FP)
	VBROADCASTSD     ·consts+16(SB), Z3
	VBROADCASTSD     margin+40(FP), Z4
	VFMSUB213PD      Z4, Z3, Z2
	VCMPPD           $0x12, Z8, Z2, K1, K2
	KMOVB            K2, BX

	// Going backwards, shift eight marks at a time into BX, and store it at each multiple of 64.
	JMP next

marks:
	SUBQ   $8, AX
	VCMPPD $0x12, Farthest_Dist(R8)(AX*8), Z2, K2
	KMOVB  K2, DX
	SHLQ   $8, BX
	ORQ    DX, BX

next:
	TESTQ $63, AX
	JNZ   marks
	MOVQ  AX, DX
	SHRQ  $3, DX
	MOVQ  BX, Farthest_Marks(R8)(DX*1)
	TESTQ AX, AX
	JNZ   marks
	VZEROUPPER
	RET
