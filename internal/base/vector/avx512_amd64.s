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

// FIELDS loads the next eight numbers into Z0.
#define FIELDS \
	VPERMB  (SI), Z2, Z0 \
	VPSRLVQ Z4, Z0, Z0   \
	VPANDQ  Z6, Z0, Z0   \
	VPMULLQ Z10, Z0, Z0  \
	VPADDQ  Z7, Z0, Z0   \
	ADDQ    DX, SI

// EMIT stores z, prefetches, moves the line in Z7 along, and counts down.
#define EMIT(z) \
	VMOVDQU64  z, (DI)    \
	PREFETCHT0 (R12)      \
	ADDQ       R13, R12   \
	VPADDQ     Z9, Z7, Z7 \
	ADDQ       $64, DI    \
	SUBQ       $8, CX

TEXT ·unpack512(SB), NOSPLIT, $0-64
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         src+16(FP), SI
	MOVQ         p+24(FP), AX
	MOVQ         l+32(FP), BX
	MOVQ         ahead+48(FP), R12
	MOVQ         stride+56(FP), R13
	MOVQ         Packing_Width(AX), DX
	VPBROADCASTQ Packing_Step(AX), Z9
	VPMULLQ      ·counting(SB), Z9, Z7
	VPADDQ.BCST  Packing_Base(AX), Z7, Z7
	VPSLLQ       $3, Z9, Z9
	MOVBQZX      Packing_Decimal(AX), R11
	MOVQ         R11, R8
	ORQ          DX, R8
	JZ           line
	VMOVDQU64    layout_gather(BX), Z2
	VMOVDQU64    layout_shift(BX), Z4
	VPBROADCASTQ layout_mask(BX), Z6
	VPBROADCASTQ Packing_Unit(AX), Z10
	TESTQ        R11, R11
	JZ           integers
	MOVQ         r+40(FP), BX
	VBROADCASTSD (BX), Z12
	VBROADCASTSD 8(BX), Z13
	MOVQ         Packing_Unit(AX), BX
	DECQ         BX
	JNZ          decimals
	PCALIGN      $64

plainDecimals:
	VPERMB      (SI), Z2, Z0
	VPSRLVQ     Z4, Z0, Z0
	VPANDQ      Z6, Z0, Z0
	VPADDQ      Z7, Z0, Z0
	ADDQ        DX, SI
	VCVTQQ2PD   Z0, Z0
	VMULPD      Z13, Z0, Z1
	VFMADD231PD Z12, Z0, Z1
	EMIT(Z1)
	JG          plainDecimals
	VZEROUPPER
	RET

decimals:
	FIELDS
	VCVTQQ2PD   Z0, Z0
	VMULPD      Z13, Z0, Z1
	VFMADD231PD Z12, Z0, Z1
	EMIT(Z1)
	JG          decimals
	VZEROUPPER
	RET
	PCALIGN $64
integers:
	FIELDS
	EMIT(Z0)
	JG integers
	VZEROUPPER
	RET

line:
	EMIT(Z7)
	JG line
	VZEROUPPER
	RET

// SUMS leaves in every lane of Z2, Z3 and Z4 the moments of the CX points from AX on.
#define SUMS \
	TAIL                             \
	ADDQ        AX, BX               \
	VMOVDQU64.Z (SI)(BX*8), K1, Z2   \
	VMULPD.Z    (DI)(BX*8), Z5, K1, Z3 \
	VANDPD      Z6, Z3, Z4           \
	JMP         moreSums             \
eightSums:                           \
	VPADDQ      (SI)(AX*8), Z2, Z2   \
	VMULPD      (DI)(AX*8), Z5, Z1   \
	VADDPD      Z1, Z3, Z3           \
	VANDPD      Z6, Z1, Z1           \
	VADDPD      Z1, Z4, Z4           \
	ADDQ        $8, AX               \
moreSums:                            \
	CMPQ        AX, BX               \
	JL          eightSums            \
	FOLD(VPADDQ, Z2)                 \
	FOLD(VADDPD, Z3)                 \
	FOLD(VADDPD, Z4)

// DISTANCE turns the times in Z0 and the values in Z1 into signed distances in Z1.
#define DISTANCE \
	VPSUBQ       Z7, Z0, Z0 \
	VCVTQQ2PD    Z0, Z0     \
	VFMSUB213PD  Z3, Z5, Z1 \
	VFNMADD231PD Z4, Z0, Z1

// RANK keeps each lane's greatest of Z1 in Z10, and its next greatest in Z11. None is negative.
#define RANK \
	VPMINUQ Z1, Z10, Z0  \
	VPMAXUQ Z1, Z10, Z10 \
	VPMAXUQ Z0, Z11, Z11

// RECORD stores the distances in Z1, and keeps in Z13 the index of each lane's greatest.
#define RECORD \
	VMOVUPD   Z1, Farthest_Dist(R8)(AX*8) \
	VPCMPUQ   $6, Z10, Z1, K2             \
	VMOVDQA64 Z12, K2, Z13                \
	RANK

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
	VMOVDQU64    ·counting(SB), Z12
	VMOVDQA64    Z12, Z13
	MOVL         $8, AX
	VPBROADCASTQ AX, Z14
	VPXORQ       Z10, Z10, Z10
	VPXORQ       Z11, Z11, Z11
	XORQ         AX, AX
	JMP          more
	PCALIGN      $64

eight:
	VMOVDQU64 (SI)(AX*8), Z0
	VMOVUPD   (DI)(AX*8), Z1
	DISTANCE
	VANDPD    Z6, Z1, Z1
	RECORD
	VPADDQ    Z14, Z12, Z12
	ADDQ      $8, AX

more:
	CMPQ         AX, BX
	JL           eight
	VMOVDQU64.Z  (SI)(AX*8), K1, Z0
	VMOVUPD.Z    (DI)(AX*8), K1, Z1
	DISTANCE
	VANDPD.Z     Z6, Z1, K1, Z1
	RECORD
	VMOVDQU64    Z13, Farthest_lanes(R8)
	VMOVDQA64    Z10, Z2
	FOLD(VPMAXUQ, Z2)
	VMOVSD       X2, Farthest_Top(R8)
	VBROADCASTSD ·consts+16(SB), Z3
	VBROADCASTSD margin+40(FP), Z4
	VFMSUB213PD  Z4, Z3, Z2
	VMOVSD       X2, Farthest_Limit(R8)
	VCMPPD       $0x1d, Z2, Z10, K2
	VCMPPD       $0x1d, Z2, Z11, K3
	KMOVB        K2, AX
	XORL         BX, BX
	KORTESTB     K3, K3
	CMOVQNE      BX, AX
	MOVQ         AX, near+48(FP)
	VZEROUPPER
	RET

// AREAS turns the times in Z0 and the values in Z1 into signed areas in Z1.
#define AREAS \
	VPSUBQ      Z7, Z0, Z0 \
	VCVTQQ2PD   Z0, Z0     \
	VFMSUB213PD Z9, Z5, Z1 \
	VMULPD      Z3, Z0, Z0 \
	VFMSUB213PD Z0, Z2, Z1

// R8 is the Walk, R9 the bucket's place in Edges, R10 the buckets done, Z7 the anchor's time and Z9 its
// scaled value. SI and DI are shifted so that edges index them.
TEXT ·walk512(SB), NOSPLIT, $0-32
	MOVQ         w+0(FP), R8
	MOVQ         picks+8(FP), R11
	MOVQ         Walk_Edges(R8), R9
	MOVQ         Walk_T(R8), SI
	MOVQ         Walk_V(R8), DI
	MOVQ         Walk_Base(R8), AX
	SHLQ         $3, AX
	SUBQ         AX, SI
	SUBQ         AX, DI
	XORQ         R10, R10
	VBROADCASTSD ·consts+0(SB), Z5
	VBROADCASTSD ·consts+8(SB), Z6
	VBROADCASTSD ·consts+32(SB), Z14
	MOVL         $const_placeMask, AX
	VPBROADCASTQ AX, Z16
	VPSUBQ       ·counting(SB), Z16, Z16
	MOVL         $8, AX
	VPBROADCASTQ AX, Z17
	VPBROADCASTQ Walk_AnchorT(R8), Z7
	VMULPD.BCST  Walk_AnchorV(R8), Z5, Z9

bucket:
	MOVQ         8(R9), AX
	MOVQ         16(R9), CX
	SUBQ         AX, CX
	VPBROADCASTQ CX, Z13
	SUMS
	VPMULLQ      Z7, Z13, Z0
	VPSUBQ       Z0, Z2, Z2
	VCVTQQ2PD    Z2, Z2       // run
	VCVTQQ2PD    Z13, Z13
	VFNMADD231PD Z13, Z9, Z3  // rise
	MOVQ         8(R9), CX
	VMOVQ        -8(SI)(CX*8), X1
	VPSUBQ       X7, X1, X1
	VCVTQQ2PD    X1, X1
	VANDPD       X6, X9, X0
	VADDSD       X0, X4, X4
	VMULSD       X13, X4, X4
	VMULSD       X1, X4, X4
	VMULSD       ·consts+40(SB), X4, X4
	VADDSD       ·consts+48(SB), X4, X4 // margin

	MOVQ      (R9), AX
	SUBQ      AX, CX
	MOVQ      CX, R12
	TAIL
	ADDQ      AX, BX
	VMOVDQA64 Z16, Z12
	VPXORQ    Z10, Z10, Z10
	VPXORQ    Z11, Z11, Z11
	JMP       more

eight:
	VMOVDQU64  (SI)(AX*8), Z0
	VMOVUPD    (DI)(AX*8), Z1
	AREAS
	VPTERNLOGQ $0xea, Z12, Z14, Z1 // Z1&Z14 | Z12
	RANK
	VPSUBQ     Z17, Z12, Z12
	ADDQ       $8, AX

more:
	CMPQ         AX, BX
	JL           eight
	VMOVDQU64.Z  (SI)(AX*8), K1, Z0
	VMOVUPD.Z    (DI)(AX*8), K1, Z1
	AREAS
	VPTERNLOGQ.Z $0xea, Z12, Z14, K1, Z1
	RANK
	VMOVDQA64    Z10, Z2
	FOLD(VPMAXUQ, Z2)
	VMOVQ        X2, AX
	NOTL         AX
	ANDL         $const_placeMask, AX
	ADDQ         (R9), AX

	// The pick is proved if no other area reaches the limit.
	VFMSUB132SD  ·consts+56(SB), X4, X2
	VBROADCASTSD X2, Z2
	VCMPPD       $0x15, Z2, Z10, K2
	VCMPPD       $0x15, Z2, Z11, K3
	KMOVB        K2, BX
	KMOVB        K3, DX
	BLSRL        BX, BX
	ORL          BX, DX
	JZ           proved
	CMPQ         R12, $1
	JE           proved
	CMPB         Walk_Whole(R8), $0
	JE           stop

proved:
	VPBROADCASTQ (SI)(AX*8), Z7
	VMULPD.BCST  (DI)(AX*8), Z5, Z9
	SUBQ         Walk_Base(R8), AX
	MOVL         AX, (R11)(R10*4)
	ADDQ         $8, R9
	INCQ         R10
	CMPQ         R10, n+16(FP)
	JL           bucket

stop:
	MOVQ R10, done+24(FP)
	VZEROUPPER
	RET

// CARRY multiplies each 16 bytes of z by their powers of x in by, and adds next.
#define CARRY(z, by, next) \
	VPCLMULQDQ $0x00, by, z, Z3 \
	VPCLMULQDQ $0x11, by, z, z  \
	VPTERNLOGQ $0x96, next, Z3, z

// Leading zeros do not change a remainder, so the message is read as if padded in front to whole vectors.
TEXT ·checksum512(SB), NOSPLIT, $0-28
	MOVQ       b_base+0(FP), SI
	MOVQ       b_len+8(FP), CX
	LEAQ       (SI)(CX*1), DI
	NEGQ       CX
	ANDQ       $63, CX
	SUBQ       CX, SI
	MOVQ       $-1, AX
	SHLQ       CX, AX
	KMOVQ      AX, K1
	LEAQ       ·inversion+64(SB), BX
	SUBQ       CX, BX
	VMOVDQU8.Z (SI), K1, Z0
	VPXORQ     (BX), Z0, Z0
	VMOVDQU64  64(SI), Z1
	VPXORQ     64(BX), Z1, Z1
	VMOVDQU64  ·folds+128(SB), Z2
	ADDQ       $128, SI
	SUBQ       $64, DI
	JMP        more

pair:
	CARRY(Z0, Z2, (SI))
	CARRY(Z1, Z2, 64(SI))
	ADDQ $128, SI

more:
	CMPQ      SI, DI
	JB        pair
	VMOVDQU64 ·folds(SB), Z2
	CARRY(Z0, Z2, Z1)
	JA        reduce
	CARRY(Z0, Z2, (SI))

reduce:
	VMOVDQU64     ·folds+64(SB), Z2
	VEXTRACTI32X4 $3, Z0, X1
	CARRY(Z0, Z2, Z1)
	VEXTRACTI64X4 $1, Z0, Y1
	VPXOR         Y1, Y0, Y0
	VEXTRACTI128  $1, Y0, X1
	VPXOR         X1, X0, X0
	VMOVQ         X0, BX
	VPEXTRQ       $1, X0, CX
	XORL          AX, AX
	CRC32Q        BX, AX
	CRC32Q        CX, AX
	NOTL          AX
	MOVL          AX, ret+24(FP)
	VZEROUPPER
	RET

// COUNT sets z to first, first+step and so on, and stride to eight steps.
#define COUNT(first, step, z, stride) \
	VPBROADCASTQ step, stride             \
	VPMULLQ      ·counting(SB), stride, z \
	VPADDQ.BCST  first, z, z              \
	VPSLLQ       $3, stride, stride

TEXT ·residualsAsm(SB), NOSPLIT, $0-48
	MOVQ         r+0(FP), AX
	MOVQ         dst+8(FP), R8
	MOVQ         t+16(FP), SI
	MOVQ         v+24(FP), DI
	MOVQ         n+32(FP), CX
	TAIL
	COUNT(Ramp_T(AX), Ramp_Step(AX), Z2, Z3)
	COUNT(Ramp_V(AX), Ramp_Slope(AX), Z4, Z5)
	VBROADCASTSD Ramp_Scale(AX), Z6
	MOVQ         $const_MaxResidual, AX
	VPBROADCASTQ AX, Z7
	MOVQ         $(1<<62), AX
	VPBROADCASTQ AX, Z8
	KXNORB       K2, K2, K2
	XORQ         AX, AX

eight:
	CMPQ  AX, BX
	JL    whole
	KMOVB K1, K2

whole:
	VMULPD.Z   (DI)(AX*8), Z6, K2, Z0
	VPCMPEQQ   (SI)(AX*8), Z2, K2, K3
	VCVTTPD2QQ Z0, Z1
	VCVTQQ2PD  Z1, Z9
	VCMPPD     $0, Z9, Z0, K3, K3
	VPABSQ     Z1, Z9
	VPCMPUQ    $1, Z8, Z9, K3, K3
	VPSUBQ     Z4, Z1, Z1
	VPABSQ     Z1, Z9
	VPCMPUQ    $2, Z7, Z9, K3, K3
	VCVTQQ2PD  Z1, Z1
	VMOVUPD    Z1, K2, (R8)(AX*8)
	VPADDQ     Z3, Z2, Z2
	VPADDQ     Z5, Z4, Z4
	ADDQ       $8, AX
	KMOVB      K3, DX
	CMPL       DX, $0xff
	JNE        stop
	CMPQ       AX, BX
	JLE        eight

stop:
	NOTL   DX
	TZCNTL DX, DX
	LEAQ   -8(AX)(DX*1), AX
	MOVQ   AX, count+40(FP)
	VZEROUPPER
	RET
