//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// PATHS loads the columns of the paths in AX and DX.
#define PATHS \
	MOVQ Path_X(AX), R9      \
	MOVQ Path_Y(AX), R10     \
	MOVQ Path_Index(AX), R11 \
	MOVQ Path_X(DX), SI      \
	MOVQ Path_Y(DX), DI      \
	MOVQ Path_Index(DX), BX

TEXT ·peel512(SB), NOSPLIT, $0-40
	MOVQ         to+0(FP), AX
	MOVQ         from+8(FP), DX
	MOVQ         n+16(FP), CX
	MOVQ         margin+24(FP), R12
	PATHS
	VPBROADCASTQ R12, Z14
	VPXOR        X13, X13, X13
	KXNORB       K0, K0, K1
	XORL         AX, AX

loop:
	CMPQ  CX, $8
	JGE   whole
	MOVL  $0xff, R8
	BZHIL CX, R8, R8
	KMOVB R8, K1

whole:
	VMOVUPD.Z   (SI), K1, Z0
	VMOVUPD.Z   8(SI), K1, Z1
	VMOVUPD.Z   16(SI), K1, Z2
	VMOVUPD.Z   (DI), K1, Z3
	VMOVUPD.Z   8(DI), K1, Z4
	VMOVUPD.Z   16(DI), K1, Z5
	VMOVDQU32.Z 4(BX), K1, Y6
	VSUBPD      Z0, Z1, Z7
	VSUBPD      Z0, Z2, Z2
	VSUBPD      Z3, Z4, Z8       // rise
	VSUBPD      Z3, Z5, Z5       // next
	VADDPD      Z14, Z8, Z9
	VMULPD      Z2, Z9, Z9
	VMULPD      Z7, Z5, Z7
	VPORQ       Z5, Z8, Z8
	VCMPPD      $4, Z13, Z8, K1, K2 // not level
	TESTQ       R12, R12
	JS          lower
	VCMPPD      $5, Z7, Z9, K2, K2  // not inside
	JMP         keep

lower:
	VCMPPD $5, Z9, Z7, K2, K2

keep:
	VCOMPRESSPD Z1, K2, Z1
	VCOMPRESSPD Z4, K2, Z4
	VPCOMPRESSD Y6, K2, Y6
	VMOVUPD     Z1, 8(R9)(AX*8)
	VMOVUPD     Z4, 8(R10)(AX*8)
	VMOVDQU     Y6, 4(R11)(AX*4)
	KMOVB       K2, DX
	POPCNTL     DX, DX
	ADDQ        DX, AX
	ADDQ        $64, SI
	ADDQ        $64, DI
	ADDQ        $32, BX
	SUBQ        $8, CX
	JG          loop
	MOVQ        AX, ret+32(FP)
	VZEROUPPER
	RET

TEXT ·squeezing256(SB), NOSPLIT, $0-48
	MOVQ         to+0(FP), AX
	MOVQ         from+8(FP), DX
	MOVQ         n+16(FP), CX
	MOVQ         margin+24(FP), R12
	PATHS
	VBROADCASTSD margin+24(FP), Y14
	MOVQ         table+32(FP), R13
	VPXOR        X13, X13, X13
	XORL         AX, AX

loop:
	VMOVUPD 8(SI), Y1
	VMOVUPD 16(SI), Y2
	VMOVUPD 8(DI), Y4
	VMOVUPD 16(DI), Y5
	VMOVDQU 4(BX), X6
	VSUBPD  (SI), Y1, Y7
	VSUBPD  (SI), Y2, Y2
	VSUBPD  (DI), Y4, Y8    // rise
	VSUBPD  (DI), Y5, Y5    // next
	VADDPD  Y14, Y8, Y9
	VMULPD  Y2, Y9, Y9
	VMULPD  Y7, Y5, Y7
	VORPD   Y5, Y8, Y8
	VCMPPD  $4, Y13, Y8, Y8 // not level
	TESTQ   R12, R12
	JS      lower
	VCMPPD  $5, Y7, Y9, Y9  // not inside
	JMP     keep

lower:
	VCMPPD $5, Y9, Y7, Y9

keep:
	VANDPD    Y8, Y9, Y9
	VMOVMSKPD Y9, DX
	IMUL3L    $squeeze__size, DX, R8
	VMOVDQU   squeeze_wide(R13)(R8*1), Y0
	VPERMD    Y1, Y0, Y1
	VPERMD    Y4, Y0, Y4
	VPERMILPS squeeze_narrow(R13)(R8*1), X6, X6
	VMOVUPD   Y1, 8(R9)(AX*8)
	VMOVUPD   Y4, 8(R10)(AX*8)
	VMOVDQU   X6, 4(R11)(AX*4)
	POPCNTL   DX, DX
	ADDQ      DX, AX
	ADDQ      $32, SI
	ADDQ      $32, DI
	ADDQ      $16, BX
	SUBQ      $4, CX
	JG        loop
	MOVQ      AX, ret+40(FP)
	VZEROUPPER
	RET
